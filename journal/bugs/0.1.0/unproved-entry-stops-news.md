# An unproved entry in a large catalog kept new queries from its site

Area: the hub.

**How it showed.** The independent check of the operator's tasks found it by reading. A site has [an entry that a hub cannot check](stolen-site-key.md), and
over 64 KB of catalog to send, as after new secrets. Until an operator decides, that hub told the site of no new query.

**Cause.** A session sends no news until the peer's catalog has arrived, since the peer usually has it. The hub does not confirm the piece
with that entry, so the site's last piece never came.

**Fix.** A catalog no longer counts as arriving once none of its pieces has been stored for 3 s. **Cost:** an entry may then cross that the peer has.

**Test.** `SessionTest.aNewQueryReachesAPeerWhoseLargeCatalogIsNotBeingStored`.
