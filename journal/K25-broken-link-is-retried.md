# K25: A link between two workers that stays broken stalls output at every retry

- State: open
- Test: expected failure `AvailabilityTest.stopsRetryingALinkThatStaysBroken`
- Found by: the project's own record

An excluded worker gets tasks again when its exclusion ends, without any evidence that its links work. No fix has been tried. The probes of
[F48](F48-leader-to-worker-cut.md), sent between workers, could give that evidence.
