/** What every command needs: errors for the user, text input and the files of the installation. */
package io.bullpen.cli.common;
