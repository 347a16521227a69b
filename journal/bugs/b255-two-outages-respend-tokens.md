# B255: two outages in a row let tokens pay twice

**Found by** the fourth tester of the core, a model. Thirteen of 20 holders went down in three waves, and the other seven witnessed six tokens.
Those seven stopped and the thirteen came back, with no disk lost. A copy of the home then spent all six again.

**Cause.** A hand-over copied from most of the seats that *most servers named*. The thirteen named three sets of old seats, and were most of the oldest. Those who knew of later seats were outvoted.

**Fix.** A server counts towards a majority only if the seats that it names are known too. Most of any seats that handed over name later ones, so the rule leads to the newest.
A round asks the members of every set that was named.

**The first fix was not enough.** A tester of it, a model, stopped the thirteen one at a time. Each then named other seats, no two agreed, and the group was taken for a new one.
Now any two servers that name seats show that the group has a past. The first fix also took any informed server at its word, so two holders on 0.4 undid it for the rest. That exception is gone.

**Wrong guesses.** Following the highest `revision` needs a new call, and one liar could name any. Asking for a majority of every named set lets two servers that were long away stop a group for good.
Counting only servers that name the same seats stops a group whose hand-over was interrupted halfway.

**Cost.** After such outages no token is spent until enough of the last witnesses return or are revoked. A member that slept through a hand-over may no longer count towards the next one. No format changed.

**Tests.** The two `seats::tokens_stay_spent_when_those_who_went_…` fail without the fix. `seats::groups_go_on_when_most_holders_return_…` shows that groups still start.
