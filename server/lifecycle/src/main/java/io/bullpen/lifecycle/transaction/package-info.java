/** What every statement needs to check its change and record it as one catalog transaction. */
package io.bullpen.lifecycle.transaction;
