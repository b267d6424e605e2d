# Following the path MTU

## Problem

Every probe used segmentation offload, so a path on which the kernel refuses it never opened. A path whose MTU shrank stayed open, because
votes still arrived, and lost every chunk. `DatagramPathTest` reproduces both; `SO_NO_CHECK` stands in for IPsec, which was not tried.

## Options

| Option | Result |
|---|---|
| Probe every length with and without offload | Not built. Without offload the kernel fragments a long datagram, so a probe would confirm a length that the path does not carry |
| **One probe of 1,200 bytes without offload** | Chosen. Such a path sends about 23% more datagrams than at 1,472 bytes, and offload follows from the length alone |
| Fall to 1,200 bytes after three losses, then probe upwards | Not built. An overloaded receiver loses bursts, and its senders would give up offload just then |
| **After three losses of long batches, probe for 1.5 s and shrink only if the current length never passes** | Chosen. In `MtuSearchTest`, an hour at 5% random loss never changes the length and sends under 100 probes |
