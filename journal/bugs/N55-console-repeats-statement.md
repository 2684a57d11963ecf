# N55: One click on Run executes a script twice

- State: fixed
- Test: `ConsoleServerTest.acceptsAScriptTokenOnceAndNotAfterARestart`
- Found by: an independent test of the clients

An `UPDATE` that adds 100 added 200 when a proxy closed the connection before the response. Chromium resends any request that fails on a reused connection before its first response byte.

The page now fetches a single-use token for each run. The coordinator stores the unused tokens, because a list of used ones would not survive a restart or protect a
second coordinator behind the same address. A repetition can also get a 401 or 503 before its token is checked, so the page takes an error as
final only if the response repeats the token. Otherwise it says that the statements may have run. A resumed subscription needs no token. The cost is one round trip per run.

`fidelity.js` shows the bug in Chromium. Its helper again requires an empty failure banner at the end of each test without waiting; only the test that restarts the coordinator waits for it.

The script that showed the bug passes after the fix.
