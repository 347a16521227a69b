# Rationing passes

All reporters shared one pass with no limit. With it, the stock `steward seed` filled 24 servers in 19 s, and retiring it freed nothing. A pass for
each reporter would have put a reporter's key on every block. So the allowance had to be spent in one-use blind tokens. Only the chosen design was built;
the other figures below are arithmetic.

## Who issues

| Option | Why not, or why |
|---|---|
| Any one steward | One stolen steward's key fills the network again. |
| A threshold signature | One short signature that hides which stewards signed, but it needs a joint key generation at every change of stewards, and RFC 9474 has none. |
| **A majority's separate signatures** | Chosen. It adds 530 bytes to an upload with 3 stewards. A thief can spread *n* stewards' signatures over *n* ÷ majority tokens, which is under 2 for any *n*. |

That factor uses up nearly all of the allowed "twice", so witnesses had to stop double spending exactly, even with one of them lying.

## Who remembers spent tokens

| Witnesses, and how many must sign | Liars that still cannot spend twice | Tokens with a quorum when a tenth of the holders is down |
|---|---|---|
| 4 of 5 | 2 | 91.9% |
| 5 of 7 | 2 | 97.4% |
| **5 of 8** | 1 | 99.5% |

A token that fails to get a quorum may be lost, so availability won. The smallest test network also has 8 holders.

I first ranked witnesses by the token's own hash. But a thief chooses token keys before blinding them, and can search for any set of accomplices. With 1,024 fixed groups, 5%
of the holders colluding own a quorum in some group 1.6% of the time. Groups also cut a restarting witness's calls from every holder to about 30.

In 0.3 spent tokens were not on a disk (see [seats](seats.md) for the change), so a witness asked its fellows when it started. The price is that witnesses who all restart at once forget. A test shows that, and serves as the control
for the test of theft.

## Where tokens live

Deriving tokens from the pass would let a new home draw the same ones again, which is kinder to someone who loses a laptop. But whoever later took the pass, or the steward who made it,
could work out every token that it ever spent, and one witness's log would then name the stripes. Tokens are random instead, and are overwritten once their publish has its key.

## When to pay

Paying at the seal would make a refused publish free. But a restart makes every unsealed copy permanent, so unpaid uploads would fill the network in the end. A token is spent at the upload, on the stripe's
name, and a retry makes the same stripe. The root stack had no checkpoint record, and so got new randomizers and a new name on every run; it has one now.

## No stamps on disks

I meant to leave the stamp of an unlimited pass on its blocks. Then seeds would be the only stamped stripes, and a stack of two seeds and one unstamped stripe would say which was new (R2).
Holders now blank every stamp, and a copy is admitted on other holders' word alone.

That broke a test at once: with every middle frozen, a seal could not replace a randomizer's copy, because the middles' house could not confirm the stripe. A house in which nobody answers is now left out.

## What went wrong

- The balance was counted only when the wallet changed. After a new period began, or a steward made new keys, it showed tokens that no longer counted, and a stopped pass was told "refused" instead of why.
- A retry that was due at exactly the present moment slept for zero time for ever. Only the simulator's still clock showed it.
- A steward learns which courier brought a draw, so a draw takes a whole short-lived circuit. For up to 35 s the client then has one courier, and picking randomizers needs two. Ending that circuit early would tell the
  guard that its client has a pass, so a first `client start` waits it out instead.
- `blind-rsa-signatures` 0.18 builds only with release candidates of `rsa` and `pkcs1`, which are pinned. Signing uses its blinded, constant-time path. Verifying uses `aws-lc-rs`, so each signature is checked by a second library.

## The runs

**Theft**, in the simulator: `cargo test -p shelf-sim passes::thieves -- --include-ignored`. The thief's allowance is 8 stripes. It spreads the stewards' signatures as far as they go, aims every
token at an accomplice who signs anything, and offers each token for three stripes. Then every holder restarts, and it tries again.

| Servers, stewards | Stripes stored | After the restarts |
|---|---|---|
| 12, 3 | 12 | 0 more, one at a time |
| 60, 5 | 13 | 0 more, two at a time |
| 1,000, 3 | 12 | 0 more, 20 at a time |
| 12, 3 (the control) | 12 | 12 more, all at once |

**Linking**, in the simulator: the same command with `linking` and `--nocapture`. Ten reporters publish 300 memos in random order. The spies have every disk, every draw and its reply, and every token as its courier
saw it. The control gives each reporter a pass whose stamp stays on the blocks. A score of 0.5 is a guess, and 1 is certainty. The stewards' ledgers did not change by a byte while the reporters published.

| Question, and clue | With tokens | Control |
|---|---|---|
| Which reporter paid, by shared bytes | 0.504 ± 0.034 | 1.000 |
| Did two stripes have one payer, by shared bytes | 0.500 ± 0.009 | 1.000 |
| The same, by which stewards signed | 0.498 ± 0.009 | |
| The same, by slots on the disks | 0.506 ± 0.009 | |

**Speed**, on real processes: 0.5's `scripts/passes.py`, with 30 servers and 3 stewards on a shared 32-core virtual machine whose load average was about 80. Each figure is the median and range of five
publishes of new files, taken in turns.

| Lane, size | Unlimited pass | Tokens | |
|---|---|---|---|
| `reader`, 10 KB | 11.58 s (11.31 to 12.16) | 12.08 s (12.04 to 12.52) | +4.3% |
| `desk`, 10 KB | 0.67 s (0.62 to 0.74) | 0.65 s (0.62 to 0.67) | −1.8% |
| `desk`, 1 MB | 2.78 s (2.67 to 4.68) | 2.78 s (2.72 to 2.81) | −0.2% |
| `newsroom`, 30 MB | 9.74 s (8.08 to 10.71) | 9.83 s (9.50 to 9.89) | +0.9% |
