# B2142: a slot with no proof came back only within the allowance

**Found by** the model that fixed B2021 and B2022, by reasoning.

**How it showed.** In the simulator, one of two stewards was replaced and switched off at once. A stopped pass's home and its backup both ended with 0 of 4 tokens.

**Cause.** A ledger had only the votes that a client had shown it. Version 0.6 kept none, and a steward that votes by catching up had none either. If one such ledger is all that can be read, the others see the same as from a steward that has made the slot up.

**Fix** (`mint/proofs.rs`). After each comparison a steward asks the others for their signed votes, until it has a majority of the present stewards for every slot that it votes for. Copying votes with the slot would not have been enough: the founder also needs the newcomer's, and every change makes old ones useless. So a steward compares again within seconds while another has yet to catch up.

**Cost.** After an upgrade or a change of stewards, up to a majority's signatures for each slot, made and checked once the steward is serving draws. While a steward that answers cannot catch up, the others read its ledger every 10 s.

**What stays open.** If 0.6 drew the slot, and all its voters but one are lost before they have compared on 0.7, no proof exists anywhere but in the home. Its backup has none. Signing would let one steward issue tokens (PASS9), and refusing breaks PASS5 for a lowered or stopped pass. It ends with the periods that 0.6 issued for.

**Tests.** `histories::a_draw_outlasts_one_of_two_stewards_…`, whose four histories all failed before, and `histories::known_bug_b2142_…`.
