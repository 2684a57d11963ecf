# One task per worker on separate machines

## Question

At 2c594c4d the main job missed 2 s in 386 of 600 seconds on separate machines, and one machine never showed that. With one task and one writer per worker, and compressed exchanges,
how far above Kafka's own floor are the main job and mix 42864, and what do their steps wait for? The answer sets the order of the remaining work on the protocol.
