# Upgrading the package takes a shared library from the studio, or fails

**State:** fixed

**Cost:** none

Found by an independent tester (a model). An edge's machine mounts the studio's folder, and knows the user `convoy` by another number. An upgrade there changed the folder's owner, or failed if the mount was read-only.

**Cause.** `postinst` ran `install -d -o convoy` on a folder that existed.

**Fix.** It takes only a folder that is root's and can be written, such as a new one or an empty disk.

**Test.** `tests/shipping/maintainer_test.sh`.
