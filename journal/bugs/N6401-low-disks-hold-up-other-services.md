# N6401: One service's low disks made other services refuse writes

- **Found by** an outside check of limits, by a model. Billing refused every order that read the wrong price, for as long as the depot's disks were low. Killing the depot ended that.
- **Cause.** A partition without room pauses its repair, but goes on reporting. The coordinator lifts a seal and narrows the fences only for a silent one. So both stayed, though no refusal could hurry the repair.
- **Fix.** A partition that has paused for a second says so in its reports. While the repair waits for such a one, fences are narrow and no seal holds. `repair show` gives the reason.
- **Not chosen.** Treating it as absent, so that the others publish as in an outage. Those rounds take an absent partition's reports to have stopped. So the wrong values stay until there is room.
- **Test.** `FullDisksTest.theShopGoesOnSelling_wheneverTheRepairIsPaused`, seen to fail on a seal. The script has the wide fence.
