# A malformed copy of an archive stopped a hub

Area: the hub.

Seed 23 of `MutatedInputTest` changed a message with an archive of finals. The receiving hub parsed it in a later turn, outside the guard around messages, and stopped. No release had archives.

A copy that cannot be parsed is now dropped whole, before anything of it is stored, and its windows are copied singly. The seed reached this path only after other changes had moved its messages, and later changes may move it away again.
