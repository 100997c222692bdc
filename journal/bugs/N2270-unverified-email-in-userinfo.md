# N2270: An unverified email signed on

**Found** by an outside check of the clients' fixes, by a model. Only UserInfo said that it was unverified.

**Cause.** UserInfo was asked only for claims that the settings name.

**Fix.** It is also asked for a missing `email_verified`.

**Test.** `WhoIsWhoTest.userInfoMaySayThatAnEmailIsUnverified`.

A second check found that a provider which denies UserInfo to this client then let nobody sign on. Such a denial is now passed over.
