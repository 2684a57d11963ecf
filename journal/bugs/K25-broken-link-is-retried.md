# K25: A link between two workers that stays broken stalls output at every retry

- State: fixed
- Test: `AvailabilityTest.stopsRetryingALinkThatStaysBroken`, `usesBothWorkersOnceTheirLinkIsRepaired`
- Found by: the project's own record

An excluded worker got tasks again when its exclusion ended, without any evidence that its links worked.

The leader now remembers the peers of the failed links, and sends a probe each second from the worker to each of them and back. The exclusion lasts
until each probe has returned or that peer has failed. A new leader does not inherit this knowledge, so it retries the link once.
