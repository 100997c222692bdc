# N2246: a listed time lacks a part of a log

- **Found by** `RandomPlaceFaultsTest`, in seed 6 of 100.
- **How it showed:** The restore of that time was refused. A clock had been 27 days ahead.
- **Open:** It is not traced.
- **Test:** `RandomPlaceFaultsTest.alsoThoseOfSeed6`, expected to fail.
