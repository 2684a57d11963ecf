# F45: A dropped user's client that does not read keeps its cursors

- State: fixed
- Test: `SecuredClientTest.closesCursorsOfDroppedUserWhoseClientDoesNotRead`, `ConsoleServerTest.endsScriptOfDroppedUserWhoseClientDoesNotRead`
- Found by: the independent test of security

With a full socket buffer, the session's cursors held the readers' memory after `DROP USER`, and other users' previews failed.

Between messages, `MessageChannel.awaitCapacity` ignored the session's failure. It now throws it. The socket was closed only after
the final error had been sent, so it is now closed one second after any fatal error.

The console had the same mistake. The thread that checked the user also wrote the keepalives, and so blocked with the script until
Jetty's idle timeout of 30 s. A timer now makes the check, and shortens that timeout for a revoked user.

The script passes: an administrator's preview succeeds 2 s after `DROP USER`.
