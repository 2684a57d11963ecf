/** TLS credentials and SCRAM passwords, shared by the node transport and the SQL and HTTP servers. */
package io.bullpen.security;
