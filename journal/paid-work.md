# Paid work in one place

**Problem.** In 0.3 a publish was retried by three loops, and the simulator ran one. The SDK deleted a checkpoint after "too few receipts", which is
just what an outage gives. A post checked each copy's cost only as it came to it, and its copies had no checkpoints.

**Choice.** A `Plan` lists everything that an action pays for. `Work::begin` checks and holds the whole of it, `Work::publish` is the only retry loop, and
only success removes a checkpoint. The home only stores bytes under tickets, so the simulator runs every decision.

## When a resumed publish gives a stack up

A stack on other randomizers is another stripe, and so another token. 0.3 gave a stack up unless half of each stripe's blocks showed all three copies.
With 2 of 8 holders down, a block does so about a third of the time.

| Rule | Tokens for 16 stripes, 2 of 8 holders down | A try while 15 of 20 holders are cut off |
|---|---|---|
| Half of the blocks whole, whatever the network's state | 32 | Fails `a_publish_that_loses_most_holders_as_it_seals_is_paid_for_once` |
| Readable with a few blocks whole; given up only on two couriers' word, while new randomizers look well | 16 | Fails with no token spent, and resumes later |

A few whole blocks are enough, because a seal needs only that holders still know the stripe. Never giving a stack up would be simpler, but then one
lost randomizer would fail every try until the checkpoint expired. That was why the SDK deleted checkpoints.

Real processes paid 16 for 16 with two holders killed, and for a checkpoint that 0.3 wrote. A post of ten copies, killed twice, paid 33 of 33.

## The cost

A sample gave only a lower bound, so a file near the limit could pass the check and fail at its end. With an allowance, a file is now laid out once
beforehand by the same writer, which is exact. A pass with no limit keeps the sample, since it only asks for room.

## What went wrong on the way

- A claim on a new feed pays for the feed's room, so pricing a post by claiming would have spent a token. The price comes from a read.
- Entry ids were random, so a repeated post made another page and paid for it again. They now follow from the post.
- Counting a checkpoint's records as paid was wrong once the wallet had erased the tokens: a finished copy looked unpaid. A last record now says "saved".
- A voucher's token was erased whenever its payment failed, because its note named the feed. It is now noted under an alias that needs the feed's secret.
- Crediting every noted stack, up to the wallet's count of unfinished payments, let one abandoned publish take credit for another's. A record now says which stacks are paid for.
  Written after the wallet's own record, it left a killed post one token short in the simulator, so it is written first.

## Left over

- A poster that loses its turn through a fault pays for a second page. A page names its entries' numbers, for 0.3's followers, so the first cannot be used.
- A publish that is refused as full midway has paid for the stripes that went up. Its checkpoint keeps them for a repeat of the same file. Tokens cannot be moved to another file, since their witnesses have signed.
- A draw holds the short-lived circuit until its time is up, and a pair of randomizers needs two couriers. So a publish that outruns the stock waits up to 35 s. Ending that circuit early would show the draw to the guard, and sharing it would tie the publish to the pass. The remaining courier now passes the second pick on: see [slow-uploads](slow-uploads.md#a-publish-during-a-draw).

## The detailed rules in 0.4

The manual leaves these out, because a second implementation need not copy them.

### Paying

A file is one plan, and so is a post with its copies, pages and room. `Client::begin` refuses a plan that the allowance does not cover in full, and keeps its tokens
from other publishes. The cost is exact, because a file is compressed once beforehand. A pipe's is unknown, so it is checked as the pipe is read.

Each file, copy and voucher has a checkpoint in the home. It is removed when the key is printed or the post is confirmed, or after 31 days. No failure removes it.

| A resumed publish finds | It does | Cost |
|---|---|---|
| A stack that can be sealed | Keeps it | None |
| Its own stripe gone | Uploads it again, on the same randomizers | None, within the period |
| A randomizer gone, by two couriers' word, while new ones show five sixths of their copies | Makes a new stack | A token, and one for each stack of the index above it |
| A randomizer unreadable in a wider outage | Fails, and keeps the checkpoint | None |
