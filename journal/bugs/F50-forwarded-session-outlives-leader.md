# F50: Connections through a standby hang on a paused leader

- State: fixed
- Test: `JdbcClientTest.standbyClosesForwardedConnectionWhenLeaderChanges`
- Found by: the independent test of readers

Subscriptions got neither rows nor an error for 60 s after their standby had taken over, and could not be canceled. Nothing but
the leader closed a forwarded connection.

The standby now closes it within 250 ms of its catalog naming another process. The client sees a lost connection, as when the
leader is killed. It gets no `57P03`, because a message may be half copied and a statement may have taken effect.

The reproduction script passes after the fix, unchanged.
