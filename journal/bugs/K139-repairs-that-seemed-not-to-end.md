# K139, K177 and K179: three runs that seemed not to end

Found in a reading of the journal, by a model. None is known to be a hang, and only K177 has a test.

| Bug | What was seen | What is known |
|---|---|---|
| K139 | Seed 150005646 passed the simulator's bound on work, at 63cfa9c3 | An outside check lifted the bound. The run ended after about 326,000 steps, where 210,000 are allowed, and was right. Up to six plans were open on one hot row, and each repair has them drafted again |
| K177 | [One fleet run](../writes-through-kills.md) with a kill every second had published a quarter of its actions when it was stopped at 100 s | Later runs ended. It is not traced. The simulator now draws hot rows with long outages, and all 17 such runs among seeds 1 to 200 ended. `RollingRestartsTest` has its shape in the test kit: 50 services, one killed each second for 4.5 s, under live traffic. Three seeds ended within 31 kills, or within 16 with declarations. So it does not repeat there. The real run needs a whole machine, and was not repeated |
| K179 | [In one `tpcc` run](../repair-questions.md), four orders were refused, one for 90 s | It did not repeat in one run at scale 0.15 and 300 writes a second, which was right and had no `under-repair`. They probably [waited as rejections do](K46-rejections-wait.md), since that run's history has 505 refused orders |

Seed 603456003818, at c6269269, also outlasted the simulator's patience of 60 s. Several plans of amendments followed each other under endless traffic, behind wide fences, with over 8,000 clients waiting.
Given 600 s, all ended about 155 s after that storm began, and every check passed. We did not trace why the frontier gained so little.
