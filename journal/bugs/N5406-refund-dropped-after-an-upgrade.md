# N5406: After an upgrade, erasing one customer dropped another's refund

- **Found by** an outside check of the fixes to erasure, by a model.
- **How it showed.** It was [N4304](N4304-erasure-drops-anothers-refund.md), for a handover that 0.7.0 had made.
- **Cause.** Its entries name no lender.
- **Fix.** An earlier entry that holds another effect's payload, which it never wanted, gets the lender that its idempotency key names. [N6006](N6006-upgrade-refunds-an-erased-customer.md) leaves out the same customer.
- **Test.** The finder's script only.
