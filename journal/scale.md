# From one machine to 200 and 1,000 nodes

## Questions that only separate machines answer

On one machine, 200 tasks are threads of a few processes. They share their links, their compiled code and their Kafka
connections, so these questions stay open:

1. Does a 200 x 200 exchange of TLS links hold 2 s of latency and 2 s per checkpoint, when every worker has one core?
2. Do 40,000 links open at once without a timeout ending the generation that opens them?
3. Do the brokers sustain one transaction per worker and step, all of which write to the one position partition?
4. What do a source pause, a hot symbol and a killed worker cost at that size?
5. Does one coordinator start, checkpoint and recover nearly 1,000 workers?
