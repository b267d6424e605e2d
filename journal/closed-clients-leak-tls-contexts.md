# A closed client was never freed

**Found by.** An independent tester (a model).

**How it showed.** A program that opened, used and closed a client for each job grew by 6 KiB of heap and 50 KiB of native memory a job.

**Cause.** Netty frees an OpenSSL context in a finalizer. The native context holds a global reference to the key and trust managers, which refer to the `TlsContext` and so to the contexts.

**Fix.** `Endpoint.close` releases both contexts on the event loop, and a connection that completes later gets no TLS handler.

**Test.** `EndpointTest.freesTheCredentialsOfAClosedEndpoint` fails without the fix.

**Cost.** None.
