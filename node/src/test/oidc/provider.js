// An OpenID provider for the tests: node provider.js PORT REDIRECT_URI KEY_ID
// A login of the form NAME.GROUP is a member of that group, with any password.

import { generateKeyPairSync } from "node:crypto";
import Provider from "oidc-provider";

const [port, redirectUri, kid] = process.argv.slice(2);
const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });

const agent = (client_id) => ({
  client_id,
  client_secret: "secret",
  grant_types: ["client_credentials"],
  response_types: [],
});

const provider = new Provider(`http://127.0.0.1:${port}`, {
  jwks: { keys: [{ ...privateKey.export({ format: "jwk" }), kid }] },
  clients: [
    {
      client_id: "unpick",
      token_endpoint_auth_method: "none",
      grant_types: [
        "authorization_code",
        "refresh_token",
        "urn:ietf:params:oauth:grant-type:device_code",
      ],
      redirect_uris: [redirectUri],
    },
    ...["pricing.bots", "stray.strangers", "ann~helper.bots"].map(agent),
  ],
  claims: { openid: ["sub"], email: ["email", "email_verified"], profile: ["groups"] },
  findAccount: (_, accountId) => {
    const [name, group] = accountId.split(".");
    const email = { email: `${name}@example.com`, email_verified: name !== "unverified" };
    return { accountId, claims: () => ({ sub: accountId, groups: [group], ...email }) };
  },
  issueRefreshToken: (_, client) => client.grantTypeAllowed("refresh_token"),
  extraTokenClaims: (_, token) => ({ groups: [token.clientId.split(".")[1]], model: "v7" }),
  features: {
    clientCredentials: { enabled: true },
    deviceFlow: { enabled: true },
    resourceIndicators: {
      getResourceServerInfo: (_, audience) => ({ audience, scope: "", accessTokenFormat: "jwt" }),
    },
  },
});
// Its sample pages would fetch a font from the internet.
provider.use(async (context, next) => {
  await next();
  context.set("Content-Security-Policy", "default-src 'self' 'unsafe-inline'");
});
provider.listen(port, "127.0.0.1", () => console.log("listening"));
process.stdin.on("end", () => process.exit()).resume();
