# L102: an owner's return erases the recovered upload of an uninstalled member (open)

**Found by.** A language model's independent check of the fix for [W100](W100-compensation-absent.md), which caused it.

**Symptom.** An owner was killed before it read an upload. The update was recovered and reported as published, and its member was uninstalled.
When the owner returned, that stripe of the update fell to 0. Release 0.3 loses it too, but never reports it as published.

**Cause.** The other members' compensations are refunded, and the refund of the upload, which would cancel them, is on the lost disk.

**Fix.** Open. The survivors cannot tell an unread upload from one whose acknowledgment was lost. The first version let the member compensate
such an upload alone, which kept this update but counted the other kind twice. A fix would make each refund depend on whether the owner had
read the upload, and have the member give up its own refund. That was not built.

**Test.** `test_the_return_of_an_owner_keeps_the_unread_upload_of_an_uninstalled_member`, expected to fail.

**Cost.** None.
