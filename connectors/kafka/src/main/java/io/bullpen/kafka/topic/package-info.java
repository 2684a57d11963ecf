/** Creates, describes and deletes topics, and keeps their settings safe. */
package io.bullpen.kafka.topic;
