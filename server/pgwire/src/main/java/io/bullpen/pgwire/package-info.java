/**
 * Version 3.0 of the PostgreSQL wire protocol. Netty frames the bytes, and each connection runs its protocol as
 * blocking code on one virtual thread.
 *
 * <pre>
 * socket - FrameDecoder - MessageChannel - Handshake -+- QueryProtocol - SqlSession
 *       (event loop)            (virtual thread)      '- LeaderProxy - the leader's socket (on a standby)
 * </pre>
 */
package io.bullpen.pgwire;
