# L10: The SQL client ignores PGSSLMODE, and prints passwords

- State: fixed
- Test: `SqlUrlTest`, `ConsoleServerTest.logsAndDelaysFailedLogins`, `SystemTablesTest.refusesFilesAndJavaObjects`
- Found by: the independent test of security

**Certificates.** The JDBC driver reads none of libpq's TLS variables, so `PGSSLMODE=verify-full` accepted any server. It also
ignores a root certificate under `require` and `prefer`, where libpq verifies. `SqlUrl` now reads the variables and applies libpq's rule.
A setting that would make libpq stricter, and that the driver lacks, such as a revocation list, is refused.
The variables no longer apply to the local cluster, whose URL is complete, and which they do not describe.

**Passwords.** `URI.create` quoted a URL with a `^` in its exception. The URL is now parsed by libpq's grammar, and no error repeats a part that
may belong to the password. The test found two more leaks: `--help` printed `BULLPEN_URL` as the default value, and picocli quoted a misplaced URL.

**Failed HTTPS logins** were not logged. Both ports now report each attempt to `Authenticator`, which logs and throttles.

**System tables.** In `file_read current_setting(...)`, the template of the second function begins with a parenthesis, which turned the first name
into a call. The rewriter now checks its output, and not only its input, for a parenthesis after a name.
