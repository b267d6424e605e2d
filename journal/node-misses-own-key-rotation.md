# A node that missed its own key rotation did not start

**Found by** an independent tester (a model). The node was down at the activation, the old key was deleted as documented, and the node exited with 2.

**Cause.** The procedure. The node's files name no key that it holds, which it cannot tell from a wrong key directory. Its error names `configurations.json`.

**Fix.** The procedure updates that file before it deletes the key. Starting with an unknown key was rejected, since a wrong key must exit with 2. No code changed, so there is no new test.
