# An erased text can be guessed

Current. The attempt for release 0.13.0 failed, and nothing changed.

## The problem

An erased event keeps a 64-bit hash of its content and its CRC-32C. Anyone with the files or an export can test guesses against them, and so find a PIN, or any text of up to 8 bytes.

## What was tried

`GuessedTextTest` erases a check-in whose text is a PIN, and tries all 9,000 PINs against what is left.

| what the erased event keeps | PINs that fit |
| --- | --- |
| the hash | 1 |
| the CRC alone, as if the hash were dropped or had a secret key | 1 |

So a better hash gains nothing while the CRC stays. The CRC is what lets each replica erase alone, with every checksum around the event still right. To drop it takes [a new format for the log](old-short-texts.md#why-the-same-length-cannot-work), and would not help events that are stored already.

## No format would hide a PIN

An exact repeat of an event is a duplicate for ever, and a second post with its identity gets 409 for ever. Both are promised for erased posts too.
So whatever a cluster stores, it can tell a right guess from a wrong one. Whoever has its files can start a copy and ask.
`LimitsOfErasureTest.thePromisedAnswersToAResendTellARightGuessFromAWrongOne` finds an erased PIN through the API alone, after a search has shown that no file has it. An export is no safer, since an erased line and its original must be one event in any cluster that imports both.

Only the price of a guess could rise. A slow hash in place of both the hash and the CRC would put 8 random bytes out of reach, but never a PIN, and every write would pay for it.
The other way is to call any resend of an erased post a duplicate. That gives up the promise of one identity, and it still needs the new format.

I landed neither, since both put stored logs at risk. `GuessedTextTest.theHashGivesNoPinAway` is expected to fail.
